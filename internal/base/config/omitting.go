package config

import "reflect"

// WithoutDefaults clears each setting that WithDefaults would fill in just so. An earlier release refuses a file that names one which it lacks.
func (n Node) WithoutDefaults() Node {
	full := n.WithDefaults()
	var omit func(reflect.Value)
	omit = func(settings reflect.Value) {
		for _, setting := range settings.Fields() {
			if !setting.CanSet() {
				continue
			}
			given := reflect.ValueOf(setting.Interface())
			if setting.SetZero(); reflect.DeepEqual(n.WithDefaults(), full) {
				continue
			}
			if setting.Set(given); setting.Kind() == reflect.Struct {
				omit(setting)
			}
		}
	}
	omit(reflect.ValueOf(&n).Elem())
	return n
}
