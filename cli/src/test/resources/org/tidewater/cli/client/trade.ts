// Settles one trade by ticket through a generated client, and prints what each side was told.

import { ClientApi, Configuration, ResponseError } from './generated';

declare const process: { env: Record<string, string> };
const { env } = process;

const api = (who: string) => new ClientApi(new Configuration({ basePath: env[`${who}_URL`], accessToken: env[`${who}_TOKEN`] }));
const [seller, buyer] = [api('SELLER'), api('BUYER')];

async function main() {
  const terms = {
    reference: 'generated',
    isin: env.ISIN,
    quantity: '7',
    currency: 'USD',
    amount: '70.50',
    securities_account: env.ACCOUNT,
    deadline: new Date(Date.now() + 600_000),
  };
  const { ticket } = await seller.instruct({ ledger: 'alder', instructionRequest: { ...terms, side: 'deliver' } });
  await buyer.instruct({ ledger: 'birch', instructionRequest: { ...terms, side: 'receive', ticket, amount: '70.00' } })
    .catch(async (error: ResponseError) => console.log('refused', (await error.response.json()).error.code));
  await buyer.instruct({ ledger: 'birch', instructionRequest: { ...terms, side: 'receive', ticket } });

  for (const [side, ledger] of [[seller, 'alder'], [buyer, 'birch']] as const) {
    let state;
    do {
      await new Promise((resolve) => setTimeout(resolve, 100));
      state = await side.lookUp({ ledger, reference: 'generated', consistency: 'as_it_stands' });
    } while (!state.finished_at);
    console.log(ledger, state.status, state.instruction?.amount);
  }

  const lines = (await (await buyer.finished({ ledger: 'birch' })).text()).trim().split('\n');
  console.log('finished', JSON.parse(lines[0]).reference);
}

main();
