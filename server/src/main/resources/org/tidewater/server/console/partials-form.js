// An operator's choice of whether the trades of one account or group may settle in parts.

import { el, onSubmit } from './dom.js';

export class PartialsForm {
  #ledger;
  #account;
  #revision;
  #applies = el('p', { class: 'wide' });
  #choice = el('select', { name: 'on' },
    el('option', { value: '' }, 'Inherit'),
    el('option', { value: 'true' }, 'On'),
    el('option', { value: 'false' }, 'Off'));

  constructor(session, account) {
    this.#ledger = session.ledger;
    this.#account = account || undefined;
    this.element = el('form', { class: 'statement partials' },
      this.#applies,
      el('label', {}, 'Parts', this.#choice),
      el('button', {}, 'Set'),
      el('p', { class: 'problem wide', role: 'alert', hidden: true }));
    onSubmit(this.element, ({ on }) => this.#set(on ? on === 'true' : undefined));
    this.#show().catch(() => (this.#applies.textContent = 'The setting could not be read.'));
  }

  /** It is sent against the revision that the operator saw, so it undoes no change unseen. */
  async #set(on) {
    try {
      await this.#ledger.post('partials', { partials_revision: this.#revision }, { account: this.#account, on });
    } finally {
      await this.#show();
    }
  }

  async #show() {
    const { on, subtrees, partials_revision: revision } = await this.#ledger.get('partials', { account: this.#account });
    const own = subtrees.find(({ account }) => account === this.#account);
    this.#revision = revision;
    this.#choice.value = String(own?.on ?? '');
    this.#applies.textContent = `${on ? 'On' : 'Off'}${own ? '' : ' (inherited)'}. A part shows outsiders that an account was short, and its balance to within one part.`;
  }
}
