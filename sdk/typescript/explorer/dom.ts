// Strings enter the document only as text nodes and attribute values, never as markup.

export type Content = Node | string;
export type Tone = "good" | "warning" | "bad";

export function createElement(tag: string, attributes: Record<string, string>, ...children: Content[]): HTMLElement {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id ${id}`);
  return element;
}

const renderedMarkup = new Map<string, string>();

/** Replaces the children of element `id` if they differ from the last call's, so that a refresh keeps the selection, the focus and feedback such as "Copied". */
export function setContent(id: string, ...children: Content[]): void {
  const element = getElement(id);
  const replacement = element.cloneNode() as HTMLElement;
  replacement.append(...children);
  if (renderedMarkup.get(id) === replacement.innerHTML) return;
  renderedMarkup.set(id, replacement.innerHTML);
  const focused = getFocusedDescendant(id);
  element.replaceChildren(...replacement.childNodes);
  if (!focused) return;
  const target = document.getElementById(focused.id) ?? element.closest<HTMLElement>("[tabindex]");
  target?.focus({ preventScroll: true });
}

/** Unlike :focus, this also finds the element while the window is in the background. */
export function getFocusedDescendant(id: string): Element | undefined {
  const { activeElement } = document;
  return activeElement && getElement(id).contains(activeElement.parentNode) ? activeElement : undefined;
}

export function createNotice(tone: Tone, title: string, ...detail: Content[]): HTMLElement {
  return createElement("p", { class: `notice ${tone}` }, createElement("strong", {}, title), " ", ...detail);
}

export function createBadge(tone: Tone, text: string): HTMLElement {
  return createElement("span", { class: `badge ${tone}` }, text);
}

export function createPlaceholder(text: string): HTMLElement {
  return createElement("p", { class: "placeholder" }, text);
}

/** An operator's name follows its roster `index`. The bdi element keeps a right-to-left name from reordering the text around it. */
export function createName(name: string, index?: number): HTMLElement {
  const prefix = index === undefined ? "" : createElement("span", { class: "index" }, `${index} `);
  return createElement("span", { class: "name" }, prefix, createElement("bdi", {}, name));
}

export function createDescriptionList(values: Record<string, Content>): HTMLElement {
  const groups = Object.entries(values).map(([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value)),
  );
  return createElement("dl", {}, ...groups);
}

export function createBar(kind: string): HTMLElement {
  return createElement("span", { class: `bar ${kind}` });
}

/** `labels` has the text for each kind of bar. */
export function createLegend(labels: Record<string, string>, caption: string): HTMLElement {
  const keys = Object.entries(labels).map(([kind, label]) => createElement("span", {}, createBar(kind), label));
  return createElement("p", { class: "legend" }, ...keys, createElement("span", {}, caption));
}
