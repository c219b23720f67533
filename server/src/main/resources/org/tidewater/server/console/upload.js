// The form that checks or sends a file of instructions.

import { ApiError, leavesDoubt } from './api.js';
import { byId, clearProblem, download, el, labelOf, onSubmit, quoted, redraw, showResult } from './dom.js';
import { FileDoubts } from './file-doubts.js';
import { grouped, UNSETTLED } from './format.js';

const ERRORS_SHOWN = 100;

export function offerUploadForm(session) {
  const dialog = byId('upload');
  const form = dialog.querySelector('form');
  const report = byId('upload-report');
  const doubts = new FileDoubts(byId('upload-doubts'), (file) => rehearse(session, file));
  const clear = () => {
    if (form.ariaBusy) return;
    clearProblem(form);
    redraw(report);
  };
  byId('upload-file').addEventListener('click', () => {
    clear();
    dialog.showModal();
  });
  form.addEventListener('change', clear);
  onSubmit(form, async ({ file, ...conventions }, action) => {
    redraw(report, 'Working…');
    try {
      const chosen = await read(form.elements.file, conventions);
      const [summary, errors] = await (action === 'send' ? send(session, chosen, doubts) : check(session, chosen));
      redraw(report, quoted(file.name), ': ', summary, errorTable(form, errors));
      showResult(form);
    } catch (error) {
      redraw(report, errorTable(form, error.problems ?? []));
      error.message = inOwnWords(form, error.message);
      throw error;
    }
  });
}

/** A browser will not read a file that has changed since it was chosen, and reports that as a failure of the network. */
async function read(input, conventions) {
  try {
    const [file] = input.files;
    const bytes = await file.arrayBuffer();
    const digest = new Uint8Array(await crypto.subtle.digest('SHA-256', bytes)).join();
    return { name: file.name, body: new Blob([bytes]), conventions, key: JSON.stringify([digest, conventions]) };
  } catch {
    input.value = '';
    throw new ApiError({ field: 'file', message: 'it has changed or moved since you chose it, so nothing was sent. Choose it again.' });
  }
}

const rehearse = async (session, { body, conventions }) => rowsOf(await session.ledger.upload({ ...conventions, dry_run: 'true' }, body));

async function check(session, file) {
  const rows = await rehearse(session, file);
  return [tally(rows, 'would be accepted', 'would await approval', 0), errorsOf(rows)];
}

async function send(session, file, doubts) {
  let answer;
  const rows = await doubts.during(file, async () => {
    answer = await session.ledger.upload(file.conventions, file.body);
    return rowsOf(answer);
  });
  const inDoubt = rows.filter((row) => leavesDoubt(row.error_code)).length;
  await download(`${file.name.replace(/\.[^.]*$/, '')}-answer.csv`, new Response(answer));
  session.changed();
  return [[tally(rows, 'accepted', 'awaiting approval', inDoubt), ' The answer is in your downloads.'], errorsOf(rows)];
}

/** The ledger's own CSV, as an object for each row. Every line of it ends in a line feed. */
function rowsOf(csv) {
  const lines = [[]];
  for (const [, inQuotes, bare, end] of csv.matchAll(/(?:"((?:[^"]|"")*)"|([^,\n]*))([,\n])/g)) {
    lines.at(-1).push(inQuotes?.replaceAll('""', '"') ?? bare);
    if (end === '\n') lines.push([]);
  }
  return lines.slice(1, -1).map((cells) => Object.fromEntries(lines[0].map((title, i) => [title, cells[i]])));
}

function tally(rows, accepted, awaiting, inDoubt) {
  const rest = rows.filter((row) => !row.awaits_approval);
  const count = (test) => rest.filter(test).length;
  const ended = count(({ result, status }) => result === 'sent_before' && UNSETTLED.includes(status));
  const others = [
    [rows.length - rest.length, awaiting],
    [count(({ result }) => result === 'sent_before') - ended, 'sent before'],
    [ended, 'sent before and ended unsettled'],
    [inDoubt, 'in doubt'],
    [count(({ result }) => result === 'send_again') - inDoubt, 'not taken yet'],
  ].filter(([number]) => number > 0);
  const parts = [[count(({ result }) => result === 'accepted' || result === 'acceptable'), accepted], ...others]
    .map(([number, what]) => `${grouped(number)} ${what}`);
  const advice = rows.some(({ result }) => result === 'send_again') ? ' Send the file again.' : '';
  return el('b', {}, `${parts.join(', ')}, and ${grouped(count(({ result }) => result === 'refused'))} refused.${advice}`);
}

const errorsOf = (rows) => rows.filter((row) => row.error_code)
  .map(({ row, error_field: field, error_message: message }) => ({ row, field, message }));

/** The ledger names a command's option and the API's parameter, where this form has a field. */
const inOwnWords = (form, message) =>
  message.replace(/--[a-z-]+( '.*?')? \((\w+) in the API\)/g, (whole, value = '', name) =>
    (form.elements[name] ? `“${labelOf(form.elements[name])}”${value}` : whole));

function errorTable(form, errors) {
  return errors.length > 0 && el('div', { class: 'scroll', tabindex: 0 }, el('table', {},
    el('thead', {}, el('tr', {}, ['Row', 'Field', 'Error'].map((name) => el('th', {}, name)))),
    el('tbody', {},
      errors.slice(0, ERRORS_SHOWN).map(({ row, field, message }) =>
        el('tr', {}, el('td', {}, row || ''), el('td', {}, quoted(field)), el('td', {}, quoted(inOwnWords(form, message))))),
      errors.length > ERRORS_SHOWN && el('tr', {}, el('td', { colspan: 3 }, `and ${grouped(errors.length - ERRORS_SHOWN)} more`)))));
}
