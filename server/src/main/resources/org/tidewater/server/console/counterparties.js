// The dialog in which an operator exchanges cards, and changes the keys behind them.

import { ApiError } from './api.js';
import { byId, clearProblem, download, el, emptyRow, onSubmit, quoted, redraw, say } from './dom.js';
import { capitalised } from './format.js';

const MAX_CARD_BYTES = 64 * 1024;

export function offerCounterparties({ ledger, me }) {
  const dialog = byId('counterparties');
  const form = dialog.querySelector('form');
  // Changes name the generation that the operator saw, so pressing again after a lost answer does no more.
  let generation;
  let known = [];
  const show = async () => {
    [{ generation }, { counterparties: known }] = await Promise.all([ledger.get('counterparties/card'), ledger.get('counterparties')]);
    say(byId('own-card'), `This ledger’s card is of generation ${generation}.`);
    byId('retire').hidden = generation === 1;
    redraw(form.querySelector('tbody'), known.length ? known.map(row) : emptyRow(5, 'No card has been added.'));
  };
  const change = async (question, path, document) => confirm(question) && ledger.post(`counterparties/${path}`, await ledger.newTry(), document);
  const actions = {
    add: () => add(ledger, form.elements.cards),
    card: async ({ card_name: name, aliases }) => download(`${me.ledger}.json`, await ledger.file('counterparties/card', { name: name.trim(), aliases: aliases.trim() })),
    rotate: () => change('Draw a new key? Your counterparties will need your new card.', 'rotate', { generation }),
    retire: () => change('End your old cards? Whoever lacks the newest can no longer trade with you by name.', 'retire', { generation: generation - 1 }),
  };
  const revoke = ({ name, generation: last, public_key }) => change(`Revoke ${name}? Its open trades are put on hold.`, 'revoke', { name, generation: last, public_key });
  byId('show-counterparties').hidden = me.role !== 'operator';
  byId('show-counterparties').addEventListener('click', () => {
    clearProblem(form);
    dialog.showModal();
    show().catch((error) => say(form.querySelector('.problem'), error.message));
  });
  onSubmit(form, async (typed, action) => {
    try {
      await (Object.hasOwn(actions, action) ? actions[action](typed) : revoke(known[action].card));
    } finally {
      await show();
    }
  });
}

async function add(ledger, input) {
  if (input.files.length === 0) throw new ApiError({ field: 'cards', message: 'choose one or more' });
  const files = [...input.files];
  const { results } = await ledger.post('counterparties/batch', await ledger.newTry(), { items: await Promise.all(files.map(read)) });
  const refusals = results.flatMap(({ error }, i) => (error ? [`${files[i].name}: ${new ApiError(error).reason}`] : []));
  if (refusals.length) throw new ApiError({ field: 'cards', message: refusals.join('; ') });
  input.value = '';
}

const read = (file) => file.slice(0, MAX_CARD_BYTES).text().then(JSON.parse)
  .catch(() => Promise.reject(new ApiError({ field: 'cards', message: `${file.name} is not a card, so none was added` })));

const row = ({ name, card, state }, place) => el('tr', {},
  el('td', { class: 'clipped' }, quoted(name)),
  el('td', { class: 'clipped' }, quoted(card?.aliases.join(' '))),
  el('td', { class: 'number' }, card && String(card.generation)),
  el('td', {}, capitalised(state.replaceAll('_', ' '))),
  el('td', { class: 'number' }, card && el('button', { class: 'danger', value: place }, 'Revoke')));
