// Controls that change something. A press counts only if it was aimed at that control, and not at
// whatever was there before the page was drawn again.

/** A hand that rests, or a finger that taps twice, stays within this. */
const JITTER_PX = 16;
/** Longer than a slow double click. */
const AFTER_A_CLICK_MS = 2000;
/** About how long it takes to notice that something else is under the pointer. */
const AFTER_A_REDRAW_MS = 500;

/** @typedef {{clientX: number, clientY: number}} Point */

/** @type {Point} */
let pointer = { clientX: NaN, clientY: NaN };
/** Clicks on this spot don't count until that time. */
let blind = { spot: pointer, until: 0 };

/** @type {(a: Point, b: Point) => number} */
const distance = (a, b) => Math.hypot(a.clientX - b.clientX, a.clientY - b.clientY);

/** @type {(spot: MouseEvent, ms: number) => void} */
const ignoreClicks = (spot, ms) => {
  blind = { spot, until: Math.max(blind.until, spot.timeStamp + ms) };
};

/** @param {PointerEvent} event */
function follow(event) {
  pointer = event;
  if (distance(event, blind.spot) > JITTER_PX) blind.until = 0;
}

/** @param {MouseEvent} click One by the keyboard has a `detail` of 0. */
const isAimed = (click) => click.detail === 0 || (click.detail === 1 && click.timeStamp >= blind.until);

/**
 * Has a control run an action, once for each press that is aimed at it, and never twice at a time.
 * @template {HTMLElement} Control
 * @param {Control} control
 * @param {(event: MouseEvent) => unknown} action
 */
export function onPress(control, action) {
  let isRunning = false;
  control.onclick = async (event) => {
    // One that is ignored goes no further, and so doesn't prolong the wait.
    if (isRunning || !isAimed(event)) return event.stopPropagation();
    isRunning = true;
    try {
      await action(event);
    } finally {
      isRunning = false;
    }
  };
  return control;
}

addEventListener("pointermove", follow, true);
addEventListener("pointerdown", follow, true);
addEventListener("wheel", () => (blind.until = 0));
// If the pointer itself has moved, this comes before `pointermove`. A finger has no place between taps.
addEventListener("pointerover", (event) => {
  if (event.pointerType === "mouse" && distance(event, pointer) === 0) ignoreClicks(event, AFTER_A_REDRAW_MS);
});
// This comes after the control's own handler.
addEventListener("click", (event) => event.detail && ignoreClicks(event, AFTER_A_CLICK_MS));
addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault(), true);
