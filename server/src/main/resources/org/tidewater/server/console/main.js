// Signs in, and joins the parts of the page. Signing out reloads it, which leaves nothing of the session behind.

import { Accounts } from './accounts.js';
import { Activity } from './activity.js';
import { watchAllegements } from './allegements.js';
import { Ledger } from './api.js';
import { watchApprovals } from './approvals.js';
import { watchCorporateActions } from './corporate-actions.js';
import { offerCounterparties } from './counterparties.js';
import { Detail } from './detail.js';
import { byId, hasResultToShow, ignoreRepeats, onSubmit, say } from './dom.js';
import { watchHealth } from './health.js';
import { watchSuspense } from './suspense.js';
import { offerInstructForm } from './instruct.js';
import { offerReallocationForm } from './reallocation.js';
import { Instructions } from './instructions.js';
import { offerOversight } from './oversight.js';
import { offerCalendar, offerInstruments, offerTolerances } from './rulebook.js';
import { offerUploadForm } from './upload.js';

const MAX_PROFILE_BYTES = 64 * 1024;
const form = byId('sign-in');
const problem = form.querySelector('.problem');
const address = new URLSearchParams(location.search);
let profile = {};

ignoreRepeats();
form.elements.ledger.value = address.get('ledger') ?? '';
form.elements[address.has('ledger') ? 'token' : 'ledger'].focus();
if (address.has('ended')) say(problem, 'The token is no longer valid. Sign in with another.');

byId('profile').addEventListener('change', async ({ target }) => {
  try {
    const { ledger, token, epoch } = JSON.parse(await target.files[0].slice(0, MAX_PROFILE_BYTES).text());
    form.elements.ledger.value = ledger.trim();
    form.elements.token.value = token.trim();
    profile = { token: token.trim(), epoch };
    say(problem, null);
  } catch {
    say(problem, 'That is not a profile, which is a JSON file with "ledger" and "token".');
  }
});

onSubmit(form, async (typed) => {
  const ledger = new Ledger(typed.ledger.trim(), typed.token.trim());
  // A replica that had not heard of a new token catches up, and then asks for the call again.
  const me = await ledger.get('whoami').catch((error) => {
    if (error.code !== 'unavailable') throw error;
    return ledger.get('whoami');
  });
  // A loss revokes every issued token, so one that works came after it. A token of the server's own outlives it.
  ledger.epoch = (me.credential ? me.loss?.epoch : profile.token === typed.token.trim() && profile.epoch) || 0;
  profile = {};
  form.reset();
  openDesk(ledger, me);
});

function openDesk(ledger, me) {
  const home = `/?${new URLSearchParams({ ledger: me.ledger })}`;
  history.replaceState(null, '', home);
  const session = {
    ledger,
    me,
    mayTrade: me.role === 'trader' || me.role === 'operator',
    hasChildren: false,
    latePayments: 0,
    // Each part calls it again at its next refresh.
    end: () => hasResultToShow() || location.replace(`${home}&ended`),
    showInstruction: (client, reference) => detail.showInstruction(client, reference),
    showAccount: (account) => detail.showAccount(account),
    showAction: (id) => corporateActions.show(id),
    listInstructionsOf: (account) => instructions.narrowTo(account),
    changed: () => [instructions, approvals, suspense, allegements, corporateActions, accounts, detail].forEach((part) => part?.refresh()),
  };
  const detail = new Detail(session);
  const instructions = new Instructions(session);
  const accounts = new Accounts(session);
  // They belong to no account, so no desk sees them.
  const allegements = me.account ? undefined : watchAllegements(session);
  const corporateActions = watchCorporateActions(session);
  const approvals = watchApprovals(session);
  const suspense = session.me.role === 'operator' ? watchSuspense(session) : undefined;
  new Activity(session).refresh();
  watchHealth(session);
  session.instruct = offerInstructForm(session);
  session.reallocate = offerReallocationForm(session);
  offerCounterparties(session);
  offerOversight(session);
  offerCalendar(session);
  offerInstruments(session);
  offerTolerances(session);
  offerUploadForm(session);
  session.changed();

  document.title = `${me.ledger} · Tidewater`;
  byId('ledger-name').textContent = me.ledger;
  byId('identity').textContent = `${me.credential && me.credential !== me.client ? `${me.credential}, as ` : ''}${me.client} · ${me.role} · ${me.account ?? 'whole ledger'}`;
  say(byId('old-profile'), ledger.epoch === (me.loss?.epoch ?? 0) ? null
    : 'This ledger has lost work, and takes no change from this profile. Write another with “tidewater new-profile”, and sign in from that file.');
  for (const control of document.querySelectorAll('.for-traders')) control.hidden = !session.mayTrade;
  for (const button of document.querySelectorAll('dialog .close')) {
    button.addEventListener('click', () => button.closest('dialog').close());
  }
  byId('sign-out').addEventListener('click', () => location.replace(home));
  byId('find').addEventListener('submit', (event) => {
    event.preventDefault();
    detail.find(event.target.elements.reference.value);
  });
  byId('gate').hidden = true;
  byId('desk').hidden = false;
}
