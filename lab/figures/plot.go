package figures

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
	"strconv"
)

// The plots are simple enough to be written directly. Whole pixels keep their
// bytes the same on every processor, which the test of the committed ones needs.
const (
	width, height            = 900, 300
	left, right, top, bottom = 76, 620, 50, 256
)

// palette can be told apart by the colour-blind (Okabe and Ito).
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

type point struct{ x, y float64 }

// series has its points in ascending order of x.
type series struct {
	name   string
	points []point
}

// event is something that happened at some values of x.
type event struct {
	name string
	at   []float64
}

type plot struct {
	title, source string
	x, y          axis
	series        []series
	events        []event
}

// mark takes events of one name within a second for one, as when runs repeat a fault.
func (p *plot) mark(x float64, name string) {
	i := slices.IndexFunc(p.events, func(e event) bool { return e.name == name })
	if i < 0 {
		i, p.events = len(p.events), append(p.events, event{name: name})
	}
	if !slices.ContainsFunc(p.events[i].at, func(other float64) bool { return math.Abs(other-x) < 1 }) {
		p.events[i].at = append(p.events[i].at, x)
	}
}

func (p *plot) add(name string, at point) {
	if math.IsInf(at.y, 0) {
		return
	}
	i := slices.IndexFunc(p.series, func(s series) bool { return s.name == name })
	if i < 0 {
		i, p.series = len(p.series), append(p.series, series{name: name})
	}
	p.series[i].points = append(p.series[i].points, at)
	p.x.values = append(p.x.values, at.x)
	p.y.values = append(p.y.values, at.y)
}

// axis is linear from zero, or logarithmic.
type axis struct {
	label     string
	log       bool
	waits     bool // in milliseconds
	ticks     []float64
	values    []float64
	low, high float64
}

func (a *axis) fit() {
	least, most := slices.Min(a.values), max(slices.Max(a.values), 0.01)
	switch {
	case a.waits:
		a.ticks = roundNumbers(least, min(most, endlessMs-1), 1, 3)
	default:
		step := roundNumbers(most/6, most/6, 1, 2, 5)[1]
		for i := 0.0; (i-1)*step < most; i++ {
			a.ticks = append(a.ticks, i*step)
		}
	}
	a.low = min(a.ticks[0], least)
	a.high = max(a.ticks[len(a.ticks)-1], most)
}

func (a *axis) name(tick float64) string {
	digits := func(n float64) string { return strconv.FormatFloat(n, 'g', 6, 64) }
	switch {
	case !a.waits:
		return digits(tick)
	case tick >= endlessMs:
		return "no answer"
	case tick >= 1000:
		return digits(tick/1000) + " s"
	}
	return digits(tick) + " ms"
}

// roundNumbers lists those with some first digits, from the last up to least to the first above most.
func roundNumbers(least, most float64, digits ...float64) (numbers []float64) {
	for exponent := -4; ; exponent++ {
		for _, digit := range digits {
			n := digit * math.Pow10(exponent)
			if n <= least {
				numbers = nil
			}
			numbers = append(numbers, n)
			if n > most {
				return numbers
			}
		}
	}
}

func (a *axis) pixel(value float64, from, to int) int {
	share := (value - a.low) / (a.high - a.low)
	if a.log {
		share = math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return from + int(math.Round(share*float64(to-from)))
}

type canvas struct{ bytes.Buffer }

func (c *canvas) put(format string, args ...any) { c.WriteString(fmt.Sprintf(format, args...) + "\n") }

func (c *canvas) text(x, y int, anchor, text string) {
	c.put(`<text x="%d" y="%d" text-anchor="%s">%s</text>`, x, y, anchor, html.EscapeString(text))
}

func (p *plot) svg() []byte {
	p.x.fit()
	p.y.fit()
	var c canvas
	c.put(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`, width, max(height, legendRow(len(p.series)+len(p.events)+1)))
	c.put(`<rect width="100%%" height="100%%" fill="white"/>`)
	c.put(`<text x="%d" y="18" font-size="14" font-weight="bold">%s</text>`, left, html.EscapeString(p.title))
	c.text(width-10, bottom+34, "end", p.source)
	c.text((left+right)/2, bottom+34, "middle", p.x.label)
	p.grid(&c)
	for i, s := range p.series {
		dashes := 3 * (i / len(palette))
		c.put(`<g stroke="%s" fill="none" stroke-width="1.5" stroke-dasharray="%d">`, palette[i%len(palette)], dashes)
		p.trace(&c, s.points)
		c.put(`<path d="M%d %dh18"/></g>`, right+20, legendRow(i))
		c.text(right+44, legendRow(i)+4, "start", s.name)
	}
	for i, e := range p.events {
		for _, at := range e.at {
			x := p.x.pixel(at, left, right)
			c.put(`<path d="M%d %dV%d" stroke="#555" stroke-dasharray="2 3"/>`, x, top-6, bottom)
			c.badge(x, top-13, i)
		}
		y := legendRow(len(p.series)+i) + 8
		c.badge(right+29, y, i)
		c.text(right+44, y+4, "start", e.name)
	}
	c.put(`</svg>`)
	return c.Bytes()
}

func legendRow(i int) int { return top + 4 + 18*i }

// badge is the letter of an event, in a ring.
func (c *canvas) badge(x, y, event int) {
	c.put(`<circle cx="%d" cy="%d" r="7" fill="white" stroke="#555"/>`, x, y)
	c.put(`<text x="%d" y="%d" text-anchor="middle" font-size="10">%c</text>`, x, y+4, 'A'+event)
}

func (p *plot) grid(c *canvas) {
	for _, tick := range p.x.ticks {
		x := p.x.pixel(tick, left, right)
		c.put(`<path d="M%d %dV%d" stroke="#ddd"/>`, x, top, bottom)
		c.text(x, bottom+16, "middle", p.x.name(tick))
	}
	for _, tick := range p.y.ticks {
		y := p.y.pixel(tick, bottom, top)
		c.put(`<path d="M%d %dH%d" stroke="#ddd"/>`, left, y, right)
		c.text(left-8, y+4, "end", p.y.name(tick))
	}
}

func (p *plot) trace(c *canvas, points []point) {
	var line []byte
	for _, at := range points {
		line = fmt.Appendf(line, " %d,%d", p.x.pixel(at.x, left, right), p.y.pixel(at.y, bottom, top))
	}
	c.put(`<polyline points="%s"/>`, line[1:])
}
