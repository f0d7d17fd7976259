package fields

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"stayline/internal/base/codec"
	"stayline/internal/call"
	"stayline/internal/call/leg"
	"stayline/internal/call/liveness"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/records"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/registrar"
)

// The library, set as the released builds have it, defines the format.
var (
	libraryEncoder, _ = cbor.EncOptions{Time: cbor.TimeUnixMicro, Sort: cbor.SortBytewiseLexical}.EncMode()
	libraryDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24}.DecMode()
)

type inner struct {
	A int8 `cbor:"1,keyasint,omitempty"`
}

// oddities has the shapes that the product's types may come to have.
type oddities struct {
	inner
	Next   *oddities `cbor:"300,keyasint,omitzero"`
	Hidden struct {
		inner
		B int16 `cbor:"1,keyasint"`
	} `cbor:"2,keyasint,omitzero"`
	Empty struct {
		Inner inner `cbor:"1,keyasint,omitempty"`
	} `cbor:"3,keyasint"`
	When struct {
		At *time.Time `cbor:"1,keyasint,omitzero"`
	} `cbor:"4,keyasint"`
	Named  struct{ Name string } `cbor:"5,keyasint,omitzero"`
	Map    map[uint8]inner       `cbor:"6,keyasint,omitzero"`
	Array  [3]byte               `cbor:"7,keyasint,omitzero"`
	Lists  [][]int32             `cbor:"8,keyasint,omitzero"`
	Prefix netip.Prefix          `cbor:"9,keyasint,omitzero"`
	Twice  **uint16              `cbor:"10,keyasint"`
	Bytes  []byte                `cbor:"11,keyasint"`
	Left   int                   `json:"-"`
}

// subject is a type, with what compares the codec's reading of it with the library's.
type subject struct {
	typ  reflect.Type
	read func(*testing.T, []byte)
}

func subjectOf[T any]() subject {
	return subject{reflect.TypeFor[T](), func(t *testing.T, data []byte) {
		var want T
		wantErr := libraryDecoder.Unmarshal(data, &want)
		got, err := codec.DecodePart[T](data)
		if (err == nil) != (wantErr == nil) || !reflect.DeepEqual(got, want) && !hasNaN[T](data) {
			t.Fatalf("%x is read as\n%+v (%v), but by the library as\n%+v (%v)", data, got, err, want, wantErr)
		}
	}}
}

func hasNaN[T any](data []byte) bool {
	var a, b T
	_, _ = libraryDecoder.Unmarshal(data, &a), libraryDecoder.Unmarshal(data, &b)
	return !reflect.DeepEqual(a, b)
}

func readCall(t *testing.T, data []byte) {
	want := reflect.New(reflect.TypeOf(call.New("")).Elem()).Interface()
	wantErr := libraryDecoder.Unmarshal(data, want)
	got, err := call.Decode(append([]byte{codec.Version}, data...))
	again, _ := call.Decode(append([]byte{codec.Version}, data...)) // It differs only if there is a NaN.
	if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) && reflect.DeepEqual(got, again) {
		t.Fatalf("%x is read as\n%+v (%v), but by the library as\n%+v (%v)", data, got, err, want, wantErr)
	}
}

var subjects = []subject{
	{reflect.TypeOf(call.New("")).Elem(), readCall},
	subjectOf[leg.Leg](), subjectOf[liveness.Stored](), subjectOf[peer.Message](), subjectOf[records.Record](), subjectOf[records.Heading](),
	subjectOf[cluster.Owned](), subjectOf[cluster.Server](), subjectOf[cluster.Address](), subjectOf[connection.Mark](),
	subjectOf[[]registrar.Binding](), subjectOf[oddities](), subjectOf[time.Time](), subjectOf[int64](), subjectOf[[][]byte](),
}

type generator struct {
	*rand.Rand
	// dense is the chance that a value is set at all.
	dense float64
}

func (g generator) bytes(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(g.Uint32())
	}
	return data
}

func (g generator) address() netip.Addr {
	ip, _ := netip.AddrFromSlice(g.bytes([]int{0, 4, 16}[g.IntN(3)]))
	return ip.WithZone([]string{"", "a-long-interface"}[g.IntN(2)])
}

func (g generator) number() uint64 { return g.Uint64() >> g.IntN(64) }

func (g generator) fill(v reflect.Value, depth int) {
	if depth > 12 || depth > 0 && g.Float64() > g.dense {
		return
	}
	switch v.Type() {
	case reflect.TypeFor[time.Time]():
		times := []time.Time{time.Unix(int64(g.number()>>24)-1<<34, g.Int64N(1e9)), time.Unix(g.Int64N(1<<32)-1<<30, g.Int64N(1e9)), time.Unix(1<<31, 999_999_500), time.Time{}.Local()}
		v.Set(reflect.ValueOf(times[g.IntN(len(times))]))
	case reflect.TypeFor[netip.Addr]():
		v.Set(reflect.ValueOf(g.address()))
	case reflect.TypeFor[netip.AddrPort]():
		v.Set(reflect.ValueOf(netip.AddrPortFrom(g.address(), uint16(g.number()))))
	case reflect.TypeFor[netip.Prefix]():
		v.Set(reflect.ValueOf(netip.PrefixFrom(g.address(), 8)))
	default:
		g.fillByKind(v, depth+1)
	}
}

func (g generator) fillByKind(v reflect.Value, depth int) {
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() || field.Anonymous && value.Kind() == reflect.Struct {
				g.fill(value, depth)
			}
		}
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(g.number()) * int64(1-2*g.IntN(2)))
	case v.CanUint():
		v.SetUint(g.number())
	case v.CanFloat():
		v.SetFloat([]float64{g.NormFloat64(), math.Copysign(0, -1), math.Inf(1)}[g.IntN(3)])
	case kind == reflect.String:
		v.SetString(string(g.bytes(301))[:[]int{0, 1, 23, 24, 300}[g.IntN(5)]])
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		g.fill(v.Elem(), depth)
	case kind == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		g.fill(key, depth)
		g.fill(value, depth)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), g.IntN(3), 3))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			g.fill(v.Index(i), depth)
		}
	}
}

func sample(s subject, seed uint64) (generator, reflect.Value) {
	g, value := generator{rand.New(rand.NewPCG(seed, 0)), []float64{0.3, 0.7, 0.95}[seed%3]}, reflect.New(s.typ)
	g.fill(value.Elem(), 0)
	return g, value
}

func TestCodecAgreesWithTheLibrary(t *testing.T) {
	for _, s := range subjects {
		for seed := range uint64(300) {
			g, value := sample(s, seed)
			want, err := libraryEncoder.Marshal(value.Interface())
			for _, given := range []any{value.Interface(), value.Elem().Interface()} {
				if got := codec.Encode(given); err != nil || !bytes.Equal(got[1:], want) {
					t.Fatalf("%T, seed %d, is written as\n%x, but by the library as\n%x (%v)", given, seed, got[1:], want, err)
				}
			}
			s.read(t, want)
			subjects[g.IntN(len(subjects))].read(t, want)
			s.read(t, want[:g.IntN(len(want))])
			for range 5 {
				damaged := bytes.Clone(want)
				damaged[g.IntN(len(want))] ^= 1 << g.IntN(8)
				s.read(t, damaged)
			}
		}
	}
}

func FuzzCodecReadsAsTheLibraryDoes(f *testing.F) {
	for i, s := range subjects {
		for seed := range uint64(4) {
			_, value := sample(s, 3*seed)
			f.Add(uint8(i), codec.Encode(value.Interface())[1:])
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) { subjects[int(which)%len(subjects)].read(t, data) })
}
