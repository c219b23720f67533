// Calls to one ledger's API. The token lives in this object, and is never stored or put in a URL.

import { capitalised } from './format.js';

const PATIENCE_MILLIS = 15_000;
const FILE_PATIENCE_MILLIS = 600_000;
/** The ledger advises sending it again, which would ask anew for a rule or a card that was rejected. */
const PASSED_ON = 'this was passed to a second person, and is carried out if one approves it within a day. It is listed under “Waiting for a second person” until then.';

/**
 * Whether a write that failed so may have acted, or may yet. A browser sends a request again by itself if its
 * connection is reset, so an answer that was given without the books may be to the second copy of a write that acted.
 */
export const leavesDoubt = (code) => ['unknown_outcome', 'unreachable', 'unavailable', 'overloaded'].includes(code);

export class ApiError extends Error {
  /** `problems` lists a malformed file's errors by row. */
  constructor({ code, field, message: given }, problems = [], status = 0) {
    const message = code === 'awaiting_approval' ? PASSED_ON : given;
    super(field && field !== 'Authorization' ? `${field}: ${message}` : capitalised(message));
    Object.assign(this, { code, field, reason: message, problems, status });
  }

  get inDoubt() {
    return leavesDoubt(this.code);
  }

  /** Whether this refusal of an instruction holds for its earlier copies too. */
  get isFinal() {
    return this.status === 409 || this.status === 422;
  }
}

/** For a read that a write needs first. Its failure leaves nothing in doubt, and answers no earlier copy. */
export const beforeSending = (read) => read.catch((error) =>
  Promise.reject(error.field ? error : new ApiError({ code: 'unsent', message: `Nothing was sent. ${error.message}` })));

export const instructionPath = (reference) => `instructions/${encodeURIComponent(reference)}`;

export class Ledger {
  #base;
  #token;
  /** Of the books for which the user signed in. It is set once, so that nothing is sent again across a loss. */
  epoch = 0;

  constructor(name, token) {
    if (!/^[!-~]+$/.test(token)) {
      throw new ApiError({ field: 'token', message: 'a token is printable ASCII with no spaces' });
    }
    this.#base = `/v1/ledgers/${encodeURIComponent(name)}/`;
    this.#token = token;
  }

  async get(path, query) {
    return documentOf(await this.#call(path, query, {}, PATIENCE_MILLIS), {});
  }

  async post(path, query, document) {
    const request = { method: 'POST', body: document && JSON.stringify(document) };
    return documentOf(await this.#call(path, query, request, PATIENCE_MILLIS), request);
  }

  /** The parameter that lets instructions take references which refusals have used up until now. */
  async newTry() {
    const me = await beforeSending(this.get('whoami'));
    return { after_refusal: me.last_refusal };
  }

  /** Returns the response. */
  file(path, query) {
    return this.#call(path, query, {}, FILE_PATIENCE_MILLIS);
  }

  /** Sends a file of instructions, and returns its answer as CSV. */
  async upload(query, body) {
    const request = { method: 'POST', body };
    const response = await this.#call('files', { ...query, ...await this.newTry(), format: 'csv' }, request, FILE_PATIENCE_MILLIS);
    return response.text().catch(() => Promise.reject(unanswered(request)));
  }

  async #call(path, query, request, patienceMillis) {
    const given = Object.entries(query ?? {}).filter(([, value]) => value || value === 0);
    let response;
    try {
      response = await fetch(this.#base + path + (given.length ? `?${new URLSearchParams(given)}` : ''), {
        ...request,
        headers: { Authorization: `Bearer ${this.#token}`, 'Tidewater-Epoch': this.epoch },
        signal: AbortSignal.timeout(patienceMillis),
      });
    } catch {
      throw unanswered(request);
    }
    // A file with rows in doubt gets 504, and yet an answer for each row.
    if (response.ok || response.headers.has('tidewater-in-doubt')) return response;
    const refusal = await documentOf(response, request);
    // A gateway's own error may be JSON too, even with a code. Only the ledger's says whether to retry.
    throw typeof refusal?.error?.retry === 'boolean' ? new ApiError(refusal.error, refusal.problems, response.status) : unanswered(request);
  }
}

/** A replica can also fail in the middle of its reply, and a proxy answers for a dead one with a page of its own. */
const documentOf = (response, request) => response.json().catch(() => Promise.reject(unanswered(request)));

function unanswered({ method }) {
  const advice = method ? 'It may have acted; sending the same again is safe.' : 'Any other replica serves the same console.';
  return new ApiError({ code: 'unreachable', message: `This replica did not answer. ${advice}` });
}
