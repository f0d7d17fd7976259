# An import could undo a change that was made just before it

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** The page repeated its preview and then imported, and a change between those two requests was overwritten. The preview also had an empty Tenant column for numbers.

**Cause.** Only the page compared the previews. A number's name has no tenant in it.

**Fix.** A dry run returns `preview`, a keyed hash of all that would differ and of what that holds. The import gives it back, and is refused in the step that would store it if the hash differs. The provisioning's version would have been simpler, but any phone's `*72` would then refuse an import. A number's difference names its `owner`.

**Test.** Two cases of `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`, in Chromium.
