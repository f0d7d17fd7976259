# PATCH passes over part of its body

**Found by** a model that tested the API, as a lead.

**How it showed.** `{"forward":{"Busy":null}}` got 200, and the forward stayed. Of `name` and `NAME` in one patch, either could win. Any request's body was read only as far as a stray `}` or `]`.

**Cause.** Fields are decoded in any case, but merged in one, and only those at the top were lowered. The check for text after a body took a closing bracket for its end.

**Fix.** Fields are lowered at every depth, and one that is then there twice is refused. Only white space may follow a body.

**Test.** `TestNoPartOfAPatchIsPassedOver` and `TestABodyWithAStrayBracketIsRefused`.

**Cost.** None.
