// One headline figure, with its recent past as a line.

import { byId, el, redraw, svg } from './dom.js';

const WIDTH = 120;
const HEIGHT = 40;
export const POINTS = 60;

export function drawFigure(id, { label, value, note, mark, alarming = false, past = [] }) {
  byId(id).classList.toggle('alarming', alarming);
  redraw(byId(id),
    el('h2', {}, label),
    el('p', { class: 'value' }, value),
    el('p', { class: 'hint' }, note),
    mark,
    past.length > 1 && line(past));
}

/** Scaled from zero, so that a steady figure looks steady. */
function line(past) {
  const most = Math.max(...past) || 1;
  const points = past.map((value, i) => `${(WIDTH * i) / (past.length - 1)},${HEIGHT - 1 - ((HEIGHT - 3) * value) / most}`).join(' ');
  return svg('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, 'aria-hidden': 'true' },
    svg('polygon', { points: `0,${HEIGHT} ${points} ${WIDTH},${HEIGHT}` }),
    svg('polyline', { points }));
}
