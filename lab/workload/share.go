package workload

// Share is some of a workload's shoppers. It lists, by region, the proxies that are their usual ones.
type Share [][]int

// Whole is all shoppers of some regions.
func (l *Layout) Whole(regions ...int) Share {
	share := make(Share, l.Regions)
	for _, region := range regions {
		for proxy := range l.Proxies {
			share[region] = append(share[region], proxy)
		}
	}
	return share
}

// Deal makes n shares that each have as little of any one region as they can. When a
// region hangs, each of its shoppers needs a connection for seconds, and for the busiest
// region those are more than one generator has. Each region starts at another share,
// because sales prefer every region's first proxies.
func (l *Layout) Deal(n int) []Share {
	shares := make([]Share, n)
	for i := range shares {
		shares[i] = l.Whole()
	}
	for region := range l.Regions {
		for proxy := range l.Proxies {
			share := shares[(region*l.Proxies+(region+proxy)%l.Proxies)%n]
			share[region] = append(share[region], proxy)
		}
	}
	return shares
}

// Seat is the shoppers of one proxy, and the most operations a second that they
// send in any phase, apart from sales and in them.
type Seat struct {
	Region, Proxy int
	Usual, Sales  float64
}

// Seats lists the shoppers by their usual proxy.
func (s *Shoppers) Seats() (seats []Seat) {
	for _, t := range s.towns {
		usual, sales := s.Demand(t.region)
		for _, proxy := range t.proxies {
			seats = append(seats, Seat{t.region, proxy, usual, sales[proxy]})
		}
	}
	return seats
}
