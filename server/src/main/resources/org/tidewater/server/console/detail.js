// The side panel, which shows one instruction or one account.

import { AccountView } from './account-view.js';
import { byId, el } from './dom.js';
import { FindView } from './find-view.js';
import { InstructionView } from './instruction-view.js';
import { Panel } from './panel.js';

const NOTHING = {
  parts: [el('p', { class: 'empty' }, 'Choose a reference or an account.')],
  load() {},
  draw() {},
};

export class Detail {
  #session;
  #root = byId('detail');
  #panel;
  #view;
  #opener;

  constructor(session) {
    this.#session = session;
    this.#panel = new Panel(this.#root, session, () => this.#view.load(), (answer) => this.#view.draw(answer));
    this.refresh = this.#panel.refresh;
    this.#place(NOTHING);
    this.#root.addEventListener('keydown', ({ key }) => key === 'Escape' && this.#returnFocus());
  }

  showInstruction(client, reference) {
    this.#show(new InstructionView(this.#session, client, reference));
  }

  find(typed) {
    this.#show(new FindView(this.#session, typed, (client, reference) => this.#place(new InstructionView(this.#session, client, reference))));
  }

  showAccount(account) {
    this.#show(new AccountView(this.#session, account));
  }

  #show(view) {
    if (!this.#root.contains(document.activeElement)) this.#opener = document.activeElement;
    this.#place(view);
    this.#root.focus();
  }

  #place(view) {
    this.#view = view;
    this.#root.querySelector('.body').replaceChildren(...view.parts);
    this.#panel.clear();
    this.refresh();
  }

  /** The button that opened this panel may have been redrawn since. */
  #returnFocus() {
    const opener = this.#opener;
    (opener?.isConnected ? opener : document.querySelector(`[data-key="${CSS.escape(opener?.dataset.key)}"]`))?.focus();
  }
}
