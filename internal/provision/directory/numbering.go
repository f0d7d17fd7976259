package directory

import (
	"slices"
	"strings"
)

var (
	// Numbers of these countries and services are always dialled whole. In the first list a number can begin with 0.
	zeroInNumber     = strings.Fields("39 225 226 229 241 242 378 800 808")
	noNationalPrefix = strings.Fields("30 34 45 47 48 52 65 351 352 354 356 357 371 372 420 852 853 965 968 973 974")
)

// ZeroInNumber reports whether a 0 after the country code is a part of the number, as in Italy.
func ZeroInNumber(country string) bool { return slices.Contains(zeroInNumber, country) }

// DialledWhole reports whether the country has no prefix for national calls.
func DialledWhole(country string) bool {
	return ZeroInNumber(country) || slices.Contains(noNationalPrefix, country)
}
