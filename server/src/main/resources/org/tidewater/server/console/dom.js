// Builds the page from nodes. A string is only ever text, so nothing a user typed can become markup.

export const byId = (id) => document.getElementById(id);

/** An element. An attribute that is a function is a listener, as in `{ click: () => ... }`. */
export const el = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** Users' text, kept apart so that a right-to-left mark in it cannot reorder its neighbours. */
export const quoted = (text) => el('bdi', {}, text);

/** A button that reads as a link. `key` lets `redraw` give it the focus back. */
export const link = (key, click, ...children) =>
  el('button', { type: 'button', class: 'link', 'data-key': key, click }, ...children);

export const emptyRow = (columns, text) => el('tr', {}, el('td', { class: 'empty', colspan: columns }, text));

/** Replaces only those of a container's children that have changed, and keeps the keyboard's place. */
export function redraw(container, ...children) {
  const next = [...fill(container.cloneNode(false), {}, children).childNodes];
  const key = container.contains(document.activeElement) ? document.activeElement.dataset.key : undefined;
  next.forEach((node, i) => {
    const old = container.childNodes[i];
    if (!old) container.append(node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  while (container.childNodes.length > next.length) container.lastChild.remove();
  if (key) container.querySelector(`[data-key="${CSS.escape(key)}"]`)?.focus({ preventScroll: true });
}

/** Whether its lower edge, and so what follows it, is on the screen. */
export function isInSight(element) {
  const { bottom } = element.getBoundingClientRect();
  return element.isConnected && bottom >= 0 && bottom <= innerHeight;
}

/** Shows a message, or hides its place if there is none. */
export function say(place, message) {
  if (place.textContent !== (message ?? '')) place.textContent = message ?? '';
  place.hidden = !message;
}

/** Shows a message, with a button that calls `dismiss`. */
export function dismissable(place, message, dismiss) {
  redraw(place, message, ' ', link('dismiss', dismiss, 'Dismiss'));
  place.hidden = false;
}

/** Runs `action` with the form's values, and shows its error at the field. Meanwhile the form is locked, so a result is of what it shows. */
export function onSubmit(form, action) {
  form.addEventListener('submit', async (event) => {
    event.preventDefault();
    const button = buttonMeant(form, event.submitter);
    if (form.ariaBusy === 'true' || button?.checkVisibility() === false) return;
    const typed = Object.fromEntries(new FormData(form));
    clearProblem(form);
    const unlock = lock(form);
    const [{ reason: error }] = await Promise.allSettled([action(typed, button?.value)]);
    unlock();
    if (!error) return;
    showResult(form);
    const input = form.elements.namedItem(error.field?.replace(/_allocations.*/, '_account') ?? '');
    const label = labelOf(input);
    say(form.querySelector('.problem'), label ? [label, accountAt(error.field, input), error.reason].filter(Boolean).join(': ') : error.message);
    if (label) {
      input.ariaInvalid = 'true';
      input.focus();
    }
    revealProblems(form);
  });
}

/** The ledger names an account of a block only by its place. */
function accountAt(field, input) {
  const [, place] = field.match(/_allocations\[(\d+)]/) ?? [];
  return place && input.value.trim().split(/\s+/)[place]?.split('=')[0];
}

/** They are at the foot of a form, which may be taller than the window. */
export function revealProblems(form) {
  for (const problem of [...form.querySelectorAll('.problem:not([hidden])')].reverse()) problem.scrollIntoView({ block: 'nearest' });
}

/** A form may have several actions, and Enter would press the first. A field belongs to the button after it. */
function buttonMeant(form, pressed) {
  const controls = [...form.elements];
  const focus = controls.indexOf(document.activeElement);
  return (focus >= 0 && controls.slice(focus).find(({ type }) => type === 'submit')) || pressed;
}

export const labelOf = (input) => input?.labels?.[0]?.firstChild.textContent.trim();

export function clearProblem(form) {
  say(form.querySelector('.problem'), null);
  for (const input of form.elements) input.ariaInvalid = null;
}

/** Opens the form's dialog if it was closed while it worked, and marks it as holding a result until it is closed. */
export function showResult(form) {
  const dialog = form.closest('dialog');
  if (!dialog) return;
  if (!dialog.open) dialog.showModal();
  dialog.classList.add('unread');
  dialog.addEventListener('close', () => dialog.classList.remove('unread'), { once: true });
}

/** Whether leaving the page would lose what became of something that was sent. */
export const hasResultToShow = () => document.querySelector('dialog [aria-busy=true], dialog.unread') !== null;

function lock(form) {
  const focused = document.activeElement;
  const controls = form.querySelectorAll(':is(input, select, textarea, button):not(.close)');
  form.ariaBusy = 'true';
  for (const control of controls) control.disabled = true;
  return () => {
    form.ariaBusy = null;
    for (const control of controls) control.disabled = false;
    if (document.activeElement === document.body && form.contains(focused)) focused.focus();
  };
}

/**
 * The first click of a pair changes the page, so the second would land on the opposite control, or on
 * whatever has moved under it. A key that is held down presses a button again and again likewise.
 */
export function ignoreRepeats() {
  const swallow = (event) => {
    event.preventDefault();
    event.stopPropagation();
  };
  const isControl = ({ target }) => target.closest('button, select, label.check, [type=file]');
  for (const type of ['mousedown', 'click']) {
    document.addEventListener(type, (event) => event.detail > 1 && isControl(event) && swallow(event), { capture: true });
  }
  document.addEventListener('keydown', (event) => event.repeat && event.key === 'Enter' && swallow(event), { capture: true });
}

/** Saves a response once all of it has come, so that half a file is never taken for a whole one. */
export async function download(name, response) {
  const blob = await response.blob().catch(() => Promise.reject(new Error('The download was cut short. Try again.')));
  const url = URL.createObjectURL(blob);
  el('a', { href: url, download: name.replace(/[^\p{L}\p{N}.-]/gu, '_') }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') node.addEventListener(name, value);
    else if (isPresent(value)) node.setAttribute(name, value === true ? '' : value);
  }
  node.append(...children.flat(Infinity).filter(isPresent));
  return node;
}

const isPresent = (value) => value !== undefined && value !== null && value !== false;
