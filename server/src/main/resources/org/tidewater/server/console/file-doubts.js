// The files whose rows may still take effect. A row's doubt ends with any answer for its reference, in whichever file.

import { leavesDoubt } from './api.js';
import { el, quoted } from './dom.js';
import { Doubts } from './doubts.js';
import { grouped } from './format.js';

const REFERENCES_SHOWN = 5;

export class FileDoubts {
  #shown;
  #rehearse;
  /** By key. One that got no answer has no `references` yet, and keeps the references `answered` since. */
  #files = new Map();

  /** `rehearse` gives the rows of a file's dry run. */
  constructor(place, rehearse) {
    this.#shown = new Doubts(place, (key) => advice(this.#files.get(key)));
    this.#rehearse = rehearse;
  }

  /** Gives the rows that `send` gives. A file's `key` stands for its content and how that is read. */
  async during(file, send) {
    let rows;
    try {
      rows = await send();
    } catch (error) {
      if (error.inDoubt && !this.#files.has(file.key)) this.#keep({ ...file, answered: new Set() });
      else if (isMalformed(error)) this.#drop(file.key);
      throw error;
    }
    const earlier = this.#files.get(file.key);
    const wasOpen = earlier?.references && new Set(earlier.references);
    // A row that is only put off says nothing of an earlier copy.
    const isPutOff = ({ result }) => result === 'send_again';
    const open = rows.filter((row) => leavesDoubt(row.error_code) || (earlier && isPutOff(row) && (wasOpen?.has(row.reference) ?? true)));
    const answered = new Set(referencesOf(rows.filter((row) => !isPutOff(row))));
    const others = [...this.#files.values()].filter(({ key }) => key !== file.key);
    this.#keep({ ...file, references: referencesOf(open) });
    for (const other of others) await this.#narrow(other, answered);
    return rows;
  }

  async #narrow(file, answered) {
    const all = new Set([...file.answered ?? [], ...answered]);
    const references = file.references
      ?? await this.#rehearse(file).then(referencesOf, (error) => (isMalformed(error) ? [] : undefined));
    this.#keep(references ? { ...file, answered: undefined, references: references.filter((each) => !all.has(each)) } : { ...file, answered: all });
  }

  #keep(file) {
    if (file.references?.length === 0) return this.#drop(file.key);
    this.#files.set(file.key, file);
    this.#shown.set(file.key, true);
  }

  #drop(key) {
    this.#files.delete(key);
    this.#shown.set(key, false);
  }
}

/** Then no copy of it carries out anything. A lack of totals is no such fault: the rule may be newer than the first copy. */
const isMalformed = ({ problems }) => problems?.some(({ message }) => !message.startsWith('this ledger'));

const referencesOf = (rows) => rows.map(({ reference }) => reference);

function advice({ name, references = [] }) {
  const named = references.slice(0, REFERENCES_SHOWN).map((reference, i) => [i ? ', ' : ': ', quoted(reference)]);
  const more = references.length - named.length;
  return ['Rows of ', el('b', {}, quoted(name)), ' may still take effect', named, more > 0 && ` and ${grouped(more)} more`,
    '. Send them again, with the same references.'];
}
