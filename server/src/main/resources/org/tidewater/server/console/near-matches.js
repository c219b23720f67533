// Looks through the instructions that are nearest to hand, since a ledger finds one only by its whole reference.

/** Of open instructions, and again of finished ones. */
export const MOST_SEARCHED = 10_000;
const MOST_FOUND = 50;
const PAGE_SIZE = 1_000;
const AS_IT_STANDS = { consistency: 'as_it_stands' };

/** The instructions whose reference or common id starts with the text, in any case, and whether there may be more. */
export async function nearMatches(ledger, text) {
  const start = text.toLowerCase();
  const found = [];
  let isPartial = false;
  for (const states of [open(ledger), finished(ledger)]) {
    let searched = 0;
    for await (const state of states) {
      if (++searched > MOST_SEARCHED || found.length === MOST_FOUND) {
        isPartial = true;
        break;
      }
      if ([state.reference, state.instruction?.common_id].some((name) => name?.toLowerCase().startsWith(start))) found.push(state);
    }
  }
  return { found, isPartial };
}

async function* open(ledger) {
  let cursor;
  do {
    const page = await ledger.get('instructions', { ...AS_IT_STANDS, cursor, limit: PAGE_SIZE });
    yield* page.instructions;
    cursor = page.next;
  } while (cursor);
}

/** Newest first. */
async function* finished(ledger) {
  const reader = (await ledger.file('finished', AS_IT_STANDS)).body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    let rest = '';
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
      const lines = (rest + piece.value).split('\n');
      rest = lines.pop();
      yield* lines.map((line) => JSON.parse(line));
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}
