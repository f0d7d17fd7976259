# Importing other systems' exports

## The problem

An office that moves in has the export of FreePBX, FusionPBX or 3CX: 50 to 130 columns, no tenant, numbers without a plus, and settings for which we have no place.
Our reader refused all three. It also refuses `0` and `FALSE` as a formula's leavings and near names as misspellings, and these files are full of both.
The columns come from the source of FreePBX's and FusionPBX's exporters, and from 3CX's description of its file. The fixtures were written from those, and no running system's file was tried.

## Choices

The options that lost were weighed, not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Which system wrote it? | Columns that only that system has. A sheet with `tenant` is always ours, so none changes its meaning. | A flag, which asks what the file already says. |
| A setting that does not fit | It is left out, with one warning for each kind. | Refusing the file. A forward to a ring group could never be imported, since the group needs the phones first. |
| An emergency caller ID that does not fit | The file is refused. | A warning. Help would go to the address of the tenant's main number. |
| Who fits the rows to the cluster? | The node, which knows the tenant's country, its groups and its stored passwords. | The command and the page, which would each have to fetch those. |
| No password, as in 3CX 20 | A phone that must have one gets a random one that is shown to nobody. | Printing new passwords, which a lost answer would lose, and which a dry run cannot show. |
| A disabled extension | It is left out. | A stored switch on every phone, for this use alone. |
| FreePBX's Follow Me | A warning for any list with more than the phone itself. | A forward. A list has a strategy, a confirmation and a calendar, and the switch is stored inverted. |

FreePBX's `password` is not the SIP password, which is in `secret`. Newer FusionPBX databases have true booleans, and PHP writes false as nothing, so an empty `enabled` counts as disabled while a missing column does not.

## A wrong guess

libphonenumber alone is too willing. For a German tenant it reads the local number `4012345` as Hamburg's `+494012345`. Asking for the national prefix or the country code was not enough either:
the local `49401234` begins with the country code. So a number of up to nine digits also needs the national prefix, where the country has one.

## Figures

100,000 rows of FreePBX (42 MB), each with a mailbox, two forwards and two numbers without a plus, through the command on a local cluster of three. All shared three cores of a crowded machine, and each ran once:
6.8 s for the dry run, 8.6 s for the import, and 9.6 s for the same file again.

Of 246 variants of the four fixtures, as spreadsheets and people save them, none was misread. Each gave the same phones, or the change that was made on purpose, or a refusal that names the cause.
