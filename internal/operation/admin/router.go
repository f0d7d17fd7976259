package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/time/rate"

	"stayline/internal/base/clock"
	"stayline/internal/base/level"
	"stayline/internal/base/limit"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

// route describes an operation.
type route struct {
	pattern string // The method and the path.
	summary string
	access  access
	// also is a narrow scope that reaches the operation, as read does.
	also api.Scope
	// private operations give what people said. They need the scope listen, and each request is logged before it is answered.
	private bool
	timeout time.Duration // requestTimeout if 0; none if negative.
	maxBody int64         // 1 MiB if 0.
	// conditional operations take If-Match and If-None-Match.
	conditional bool
}

type (
	none        struct{}
	body[T any] struct{ Body T }
	named       struct {
		Name string `path:"name"`
	}
	grantKey  struct{}
	writerKey struct{}
)

type router struct {
	tokens *tokens
	log    *slog.Logger
	mux    *http.ServeMux
	api    huma.API
}

func newRouter(issued *tokens, log *slog.Logger) router {
	mux := http.NewServeMux()
	config := huma.DefaultConfig("Stayline", "1")
	config.OpenAPIPath, config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", "", nil
	config.RejectUnknownQueryParameters = true
	config.Formats = map[string]huma.Format{"application/json": {Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: decodeBody}}
	config.Formats["json"] = config.Formats["application/json"]
	config.Formats["application/x-www-form-urlencoded"] = config.Formats["json"] // What curl calls any body.
	config.Formats["application/merge-patch+json"] = config.Formats["json"]
	config.Transformers = []huma.Transformer{hideValues}
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	return router{issued, log, mux, humago.New(mux, config)}
}

func decodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return limit.Explain(err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("there is more after the first JSON value")
	}
	return nil
}

// hideValues keeps a refusal from quoting the request, which may hold passwords.
func hideValues(_ huma.Context, _ string, answer any) (any, error) {
	if refusal, ok := answer.(*huma.ErrorModel); ok {
		for _, detail := range refusal.Errors {
			detail.Value = nil
		}
	}
	return answer, nil
}

// handle adds an operation that answers with JSON.
func handle[In, Out any](r router, route route, operation func(context.Context, *In) (Out, error)) {
	register(r, route, func(ctx context.Context, in *In) (*body[Out], error) {
		out, err := operation(ctx, in)
		return &body[Out]{out}, err
	})
}

func register[In, Out any](r router, route route, operation func(context.Context, *In) (*Out, error)) {
	method, path, _ := strings.Cut(route.pattern, " ")
	described := huma.Operation{
		OperationID: huma.GenerateOperationID(method, path, new(Out)), Method: method, Path: path,
		Summary: route.summary, Description: route.accessNote(),
		MaxBodyBytes: route.maxBody, BodyReadTimeout: cmp.Or(route.timeout, requestTimeout),
		SkipValidateBody: true, // The directory checks more, and in a fraction of the time and memory.
		Middlewares:      huma.Middlewares{r.guard(route)},
	}
	if route.access != anyone {
		described.Security = []map[string][]string{{"token": {}}}
	}
	if route.conditional {
		takePreconditions(&described)
	}
	huma.Register(r.api, described, func(ctx context.Context, in *In) (*Out, error) {
		if revoked(ctx) { // While the body was being read.
			return nil, errRevoked
		}
		out, err := operation(ctx, in)
		if err != nil && revoked(ctx) {
			return nil, errRevoked
		} else if err != nil {
			return nil, refusalFor(err)
		}
		return out, nil
	})
}

// checkQuery refuses what the library would take for a parameter that was left out: one that does not decode or has no value.
// It also refuses one that has two values.
func checkQuery(call huma.Context) error {
	query, err := url.ParseQuery(call.URL().RawQuery)
	if err != nil {
		return errors.New("the query is malformed; write % as %25, and ; as %3B")
	}
	request, _ := humago.Unwrap(call)
	for _, parameter := range call.Operation().Parameters {
		switch values := slices.Compact(query[parameter.Name]); {
		case len(values) > 1:
			return fmt.Errorf("%s is given twice", parameter.Name)
		case len(values) == 0 || values[0] != "" || parameter.Name == "cursor":
		case parameter.Schema.Type == huma.TypeBoolean:
			return fmt.Errorf("%s needs the value true or false", parameter.Name)
		case api.LevelOf(request) >= level.Five && call.Header("Sec-Fetch-Site") == "": // The web page and an earlier `stayline` send every filter.
			return fmt.Errorf("%s is empty; give it a value, or leave it out", parameter.Name)
		}
	}
	return nil
}

// guard runs before the request's body is read.
func (r router) guard(route route) func(huma.Context, func(huma.Context)) {
	return func(call huma.Context, next func(huma.Context)) {
		grant, err := bearer{valid: context.Background()}, error(nil)
		if route.access != anyone {
			grant, err = r.tokens.bearer(call.Context(), call.Header("Authorization"))
		}
		switch {
		case errors.Is(err, errUnknownToken):
			r.logFailedLogin(call)
			call.SetHeader("WWW-Authenticate", "Bearer")
			fallthrough
		case err != nil:
			refusal := refusalFor(err)
			_ = huma.WriteErr(r.api, call, refusal.Status, refusal.Detail)
			return
		}
		err = route.admits(grant.Grant)
		if route.private {
			r.logListening(call, grant.Name, err == nil)
		}
		if err != nil {
			_ = huma.WriteErr(r.api, call, http.StatusForbidden, err.Error())
			return
		}
		if err := checkQuery(call); err != nil {
			_ = huma.WriteErr(r.api, call, http.StatusBadRequest, err.Error())
			return
		}
		request, writer := humago.Unwrap(call)
		size := min(request.ContentLength, route.maxBody)
		if size < 0 { // The sender does not say.
			size = route.maxBody
		}
		if !grant.allowance.begin(size) {
			_ = call.SetReadDeadline(time.Now().Add(soundTimeout))
			_, _ = io.CopyN(io.Discard, request.Body, size) // Many clients read no answer before they have sent all.
			call.SetHeader("Retry-After", "1")
			_ = huma.WriteErr(r.api, call, http.StatusTooManyRequests,
				fmt.Sprintf("a token may make %d requests a second to a node, and %d at once, with %d MiB in all", requestsPerSecond, requestsAtOnce, bytesAtOnce>>20))
			return
		}
		defer grant.allowance.end(size)
		ctx, done := grant.whileValid(call.Context(), writer)
		defer done()
		ctx = context.WithValue(context.WithValue(ctx, grantKey{}, grant.Grant), writerKey{}, writer)
		if route.timeout >= 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, cmp.Or(route.timeout, requestTimeout))
			defer cancel()
		}
		call.SetHeader("Cache-Control", "no-store")
		call = huma.WithContext(call, ctx)
		next(call)
		if route.writes() || route.access == secret {
			r.log.Info("admin request", "token", grant.Name, "from", call.RemoteAddr(), "method", call.Method(), "path", call.URL().Path, "status", call.Status())
		}
	}
}

// logListening goes to the handler itself, so that no --log-level hides the line.
func (r router) logListening(call huma.Context, token string, allowed bool) {
	line := slog.NewRecord(clock.Now(), slog.LevelInfo, "sound requested", 0)
	line.Add("token", token, "from", call.RemoteAddr(), "path", call.URL().Path, "allowed", allowed)
	_ = r.log.Handler().Handle(call.Context(), line) // As the logger does.
}

// failedLogins bounds what strangers can make a node log.
var failedLogins = rate.NewLimiter(100, 100)

// logFailedLogin writes the line that packaging/fail2ban.conf matches. A request without a token is no attempt.
func (r router) logFailedLogin(call huma.Context) {
	if source, err := netip.ParseAddrPort(call.RemoteAddr()); err == nil && call.Header("Authorization") != "" && failedLogins.Allow() {
		r.log.Warn("login failed", "service", "api", "source", source.Addr())
	}
}

func revoked(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errRevoked) }

func grantOf(ctx context.Context) api.Grant { return ctx.Value(grantKey{}).(api.Grant) }

// scope returns the tenant to which an operation is limited, by the request or by its token; "" for none.
func scope(ctx context.Context, asked string) (string, error) {
	bound := grantOf(ctx).Tenant
	if bound != "" && asked != "" && asked != bound {
		return "", refuse(http.StatusForbidden, "the token is for tenant %s", bound)
	}
	return cmp.Or(bound, asked), nil
}

func refuse(status int, detail string, args ...any) *api.Error {
	return &api.Error{Status: status, Title: http.StatusText(status), Detail: fmt.Sprintf(detail, args...)}
}

func refusalFor(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	if problems, ok := errors.AsType[directory.Problems](err); ok {
		refusal := refuse(http.StatusUnprocessableEntity, "nothing was changed")
		for _, problem := range problems {
			refusal.Errors = append(refusal.Errors, api.Cause{Location: problem.Path, Message: problem.Message})
		}
		return refusal
	}
	if errors.Is(err, records.ErrBadCursor) {
		return errBadCursor
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return refuse(http.StatusServiceUnavailable, "the store does not answer; `stayline status` shows whether a majority of members is up")
	}
	// 502 sends a client on to another node.
	return refuse(http.StatusBadGateway, "%v", err)
}
