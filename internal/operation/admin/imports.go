package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
	"stayline/internal/provision/source"
)

const maxSheetBytes = 64 << 20

type importInput struct {
	Kind        string `path:"kind" enum:"phones,numbers"`
	Name        string `query:"name" default:"sheet" maxLength:"255" doc:"The file's name, for messages."`
	Tenant      string `query:"tenant" doc:"For a file that names none."`
	MoveNumbers bool   `query:"move_numbers" doc:"Let a number pass from one tenant to another."`
	DryRun      bool   `query:"dry_run" doc:"Check the file and show the difference, but change nothing."`
	Preview     string `query:"preview" maxLength:"255" doc:"That of a dry run. The answer is 412 if anything that the file would change has changed since."`
	RawBody     []byte `contentType:"text/csv"`
}

func (s *provisioningAPI) importSheet(ctx context.Context, in *importInput) (api.Imported, error) {
	read := source.Phones
	if in.Kind == "numbers" {
		read = source.Numbers
	}
	file, err := read(in.Name, in.RawBody, source.Into{Tenant: in.Tenant})
	if err != nil {
		return api.Imported{}, sheetProblems(err)
	}
	if _, err := s.latest(ctx); err != nil { // As in change.
		return api.Imported{}, err
	}
	file.Change.MoveNumbers = in.MoveNumbers
	changed, err := s.apply(ctx, file.Change, provision.Options{DryRun: in.DryRun, Confirm: func(diff directory.Diff) error {
		if in.Preview != "" && !slices.Contains(s.tagsOf(diff.Basis), in.Preview) {
			return refuse(http.StatusPreconditionFailed, "nothing was imported, because somebody has made a change since the preview")
		}
		return nil
	}})
	if problems, wrong := errors.AsType[directory.Problems](err); wrong {
		err = sheetProblems(errors.Unwrap(file.Explain(refusalFor(problems))))
	}
	imported := api.Imported{Changed: changed, Rows: len(file.Change.Phones) + len(file.Change.Numbers), Format: file.Format, Ignored: file.Ignored, Notes: file.Notes}
	if in.DryRun {
		imported.Preview = s.tagsOf(changed.Basis)[0]
	}
	return imported, err
}

// sheetProblems has one problem for each line of an error, which names its place in the file.
func sheetProblems(err error) error {
	var problems directory.Problems
	for line := range strings.SplitSeq(err.Error(), "\n") {
		problems = append(problems, directory.Problem{Path: "body", Message: line})
	}
	return problems
}
