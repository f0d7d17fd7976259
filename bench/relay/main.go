// Command relay measures relayed calls per core for each of Stayline's engines and for rtpengine.
// See docs/internals/audio.md for the method.
package main

import "stayline/bench/relay/rig"

func main() { rig.Main(rig.Ring, rig.Sockets, rig.RTPEngine) }
