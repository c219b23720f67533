// An operator's choice of pause for one account or group.

import { el, onSubmit } from './dom.js';

const POLICIES = { full: 'Full: up to an hour', outsiders: 'Full, but none for the sake of desks', minute: 'Up to a minute', off: 'Off' };

const WHEN_SHORT = {
  always: 'Trades here pause even if the whole ledger was short.',
  with_a_desk: 'A credential for only these accounts would make their trades pause even if the whole ledger was short.',
};

export class PauseForm {
  #ledger;
  #account;
  #revision;
  #applies = el('p', { class: 'wide' });
  #choice = el('select', { name: 'policy' },
    el('option', { value: '' }, 'Inherit'),
    Object.entries(POLICIES).map(([value, label]) => el('option', { value }, label)));

  constructor(session, account) {
    this.#ledger = session.ledger;
    this.#account = account || undefined;
    const problem = el('p', { class: 'problem wide', role: 'alert', hidden: true });
    this.element = el('form', { class: 'statement pause' },
      this.#applies,
      el('label', {}, 'Policy', this.#choice),
      el('button', {}, 'Set'),
      problem);
    onSubmit(this.element, ({ policy }) => this.#set(policy || undefined));
    this.#show().catch(() => (this.#applies.textContent = 'The policy could not be read.'));
  }

  /** It is sent against the revision that the operator saw, so it undoes no change unseen. */
  async #set(policy) {
    try {
      await this.#ledger.post('pause', { pause_revision: this.#revision }, { account: this.#account, policy });
    } finally {
      await this.#show();
    }
  }

  async #show() {
    const { policy, subtrees, when_ledger_short: whenShort, pause_revision: revision } = await this.#ledger.get('pause', { account: this.#account });
    const own = subtrees.find(({ account }) => account === this.#account);
    this.#revision = revision;
    this.#choice.value = own?.policy ?? '';
    this.#applies.textContent = `${POLICIES[policy]}${own ? '' : ' (inherited)'}. A shorter pause lets outsiders see which credit funded a trade. ${WHEN_SHORT[whenShort] ?? ''}`;
  }
}
