// @ts-check
// Asks before edits are lost, whether to a link, the browser's Back or a reload.
import { confirmed } from "./dom.js";

let unsaved = () => false;
addEventListener("beforeunload", (event) => unsaved() && event.preventDefault());

/** @param {() => boolean} exist Reports whether the form that is shown has edits that are not saved. */
export const guardEdits = (exist = () => false) => (unsaved = exist);

/**
 * Reports whether it has undone a change of the address, to make it again if the user agrees.
 * @param {HashChangeEvent} change
 */
export function staysForEdits({ oldURL }) {
  if (!oldURL || !unsaved()) return false;
  history.pushState(null, "", oldURL);
  confirmed("Discard your changes", "They have not been saved.").then((agreed) => agreed && (guardEdits(), history.back()));
  return true;
}
