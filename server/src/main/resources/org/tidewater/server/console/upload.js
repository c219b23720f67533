// The form that checks or sends a file of instructions.

import { ApiError } from './api.js';
import { byId, download, el, onSubmit, quoted, redraw } from './dom.js';
import { grouped } from './format.js';

const ERRORS_SHOWN = 100;

export function offerUploadForm(session) {
  const dialog = byId('upload');
  const form = dialog.querySelector('form');
  const report = byId('upload-report');
  byId('upload-file').addEventListener('click', () => dialog.showModal());
  form.addEventListener('change', () => redraw(report));
  onSubmit(form, async ({ file, ...conventions }, action) => {
    redraw(report, 'Working…');
    try {
      await requireUnchanged(form.elements.file);
      redraw(report, await (action === 'send' ? send : check)(session, file, conventions));
    } catch (error) {
      redraw(report, errorTable(error.problems ?? []));
      throw error;
    }
  });
}

/** A browser will not read a file that has changed since it was chosen, and reports that as a failure of the network. */
async function requireUnchanged(input) {
  try {
    const reader = input.files[0].stream().getReader();
    await reader.read();
    await reader.cancel();
  } catch {
    input.value = '';
    throw new ApiError({ field: 'file', message: 'it has changed or moved since you chose it, so nothing was sent. Choose it again.' });
  }
}

async function check(session, file, conventions) {
  const response = await session.ledger.file('files', { ...conventions, dry_run: 'true' }, file);
  const { accepted, refused, rows } = await response.json();
  return [
    el('b', {}, `${grouped(accepted)} would be accepted, and ${grouped(refused)} refused.`),
    errorTable(rows.filter(({ error }) => error).map(({ row, error }) => ({ row, ...error }))),
  ];
}

async function send(session, file, conventions) {
  const response = await session.ledger.file('files', { ...conventions, format: 'csv' }, file);
  await download(`${file.name.replace(/\.[^.]*$/, '')}-answer.csv`, response);
  session.changed();
  const [accepted, refused] = ['accepted', 'refused'].map((count) => grouped(response.headers.get(`tidewater-${count}`)));
  return [el('b', {}, `${accepted} accepted, and ${refused} refused.`), ' The answer is in your downloads.'];
}

function errorTable(errors) {
  return errors.length > 0 && el('div', { class: 'scroll', tabindex: 0 }, el('table', {},
    el('thead', {}, el('tr', {}, ['Row', 'Field', 'Error'].map((name) => el('th', {}, name)))),
    el('tbody', {},
      errors.slice(0, ERRORS_SHOWN).map(({ row, field, message }) =>
        el('tr', {}, el('td', {}, row || ''), el('td', {}, quoted(field)), el('td', {}, quoted(message)))),
      errors.length > ERRORS_SHOWN && el('tr', {}, el('td', { colspan: 3 }, `and ${grouped(errors.length - ERRORS_SHOWN)} more`)))));
}
