//! The waits over time, as SVG.

use std::fmt::{self, Write};

use super::{
    Event, Phase,
    events::Mark,
    report::{CLASSES, Outcome},
};

const LEFT: f64 = 60.0;
const WIDTH: f64 = 880.0;
const TOP: f64 = 60.0;
const HEIGHT: f64 = 340.0;

/// The scale runs over these powers of ten, in seconds. Longer waits are drawn at its top, and failures above that.
const POWERS: (i32, i32) = (-3, 2);

const CLASS_COLOURS: [&str; 3] = ["#0072b2", "#e69f00", "#6a3d9a"];
const FAULT_COLOUR: &str = "#d7191c";

pub fn picture(phases: &[Phase], outcomes: &[Outcome], marks: &[Mark]) -> Result<String, fmt::Error> {
    let total: f64 = phases.iter().map(|phase| phase.duration.as_secs_f64()).sum();
    let x = |seconds: f64| LEFT + WIDTH * (seconds / total).min(1.0);
    let y = |wait: f64| {
        let share = (wait.log10() - f64::from(POWERS.0)) / f64::from(POWERS.1 - POWERS.0);
        TOP + HEIGHT * (1.0 - share.clamp(0.0, 1.0))
    };
    let (bottom, right) = (TOP + HEIGHT, LEFT + WIDTH);
    let mut svg = String::new();
    writeln!(
        svg,
        r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 445" font-family="sans-serif" font-size="12">"#
    )?;
    writeln!(svg, r#"<rect width="960" height="445" fill="white"/>"#)?;

    for Mark { event, from, to, note } in marks {
        let (from, colour) = (x(from.as_secs_f64()), event_colour(*event));
        let width = (x(to.as_secs_f64()) - from).max(1.5);
        let area = format!(r#"x="{from:.1}" y="{TOP}" width="{width:.1}" height="{HEIGHT}""#);
        writeln!(svg, r#"<rect {area} fill="{colour}" opacity="0.25"><title>{note}</title></rect>"#)?;
    }
    for wait in (POWERS.0..=POWERS.1).map(|power| 10_f64.powi(power)) {
        writeln!(svg, r#"<path d="M{LEFT} {:.1}H{right}" stroke="lightgray"/>"#, y(wait))?;
        writeln!(svg, r#"<text x="{}" y="{:.1}" text-anchor="end">{wait} s</text>"#, LEFT - 6.0, y(wait) + 4.0)?;
    }
    let mut from = 0.0;
    for Phase { per_hour, duration } in phases {
        writeln!(svg, r#"<path d="M{:.1} {TOP}V{bottom}" stroke="gray"/>"#, x(from))?;
        writeln!(svg, r#"<text x="{:.1}" y="{}">{from} s</text>"#, x(from), bottom + 16.0)?;
        writeln!(svg, r#"<text x="{:.1}" y="{}">{per_hour} an hour</text>"#, x(from), bottom + 32.0)?;
        from += duration.as_secs_f64();
    }
    writeln!(svg, r#"<text x="{right}" y="{}" text-anchor="end">{total} s</text>"#, bottom + 16.0)?;

    for outcome in outcomes {
        let class = CLASSES.iter().position(|&class| class == outcome.query.class).unwrap_or(0);
        let (wait, name, x) = (outcome.seconds(), &outcome.query.name, x(outcome.due.as_secs_f64()));
        let (y, colour) = if wait.is_finite() { (y(wait), CLASS_COLOURS[class]) } else { (TOP - 10.0, "black") };
        writeln!(svg, r#"<circle cx="{x:.1}" cy="{y:.1}" r="2" fill="{colour}"><title>{name}</title></circle>"#)?;
    }
    let dots = CLASSES.into_iter().zip(CLASS_COLOURS).chain([("failed", "black")]).map(|key| ('●', key));
    let bands = [("load", Event::Loads), ("moves", Event::Rebalance), ("fault", Event::Kill)];
    let bands = bands.map(|(name, event)| ('▮', (name, event_colour(event))));
    for (at, (sign, (name, colour))) in dots.chain(bands).enumerate() {
        let x = LEFT + 90.0 * at as f64;
        writeln!(svg, r#"<text x="{x}" y="24"><tspan fill="{colour}">{sign}</tspan> {name}</text>"#)?;
    }
    Ok(svg + "</svg>\n")
}

fn event_colour(event: Event) -> &'static str {
    match event {
        Event::Loads => "#009e73",
        Event::Rebalance => "#999999",
        Event::Kill | Event::Pause => FAULT_COLOUR,
    }
}
