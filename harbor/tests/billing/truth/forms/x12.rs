//! An entry as an 837: institutional for a stay, and professional for a visit.

use super::super::bills::{Entry, Form, Purpose};
use super::super::care::Service;
use super::super::day::Day;
use super::{Draft, Flaw, STRANGER};

const PAYER_IDS: [&str; 2] = ["60054", "70000"];

/// A dependant's key in the directory.
pub fn child_of(parent: &str) -> String {
    format!("{parent}|2005-03-01|CLEO")
}

fn d8(day: Day) -> String {
    day.to_string().replace('-', "")
}

pub fn write(draft: &Draft) -> String {
    let guide = if draft.account().is_stay() { "005010X223A2" } else { "005010X222A1" };
    let made = draft.made[.."2025-01-31T09:00".len()].replace(['-', ':'], "").replace('T', "*");
    let (id, number) = (&draft.patient.id, draft.number);
    let mut set = format!(
        "ST*837*0001*{guide}~BHT*0019*00*{id}N{number}*{made}*CH~\
         NM1*41*2*HOSPITAL*****46*H~NM1*40*2*HARBOR*****46*HARBOR~"
    );
    set.extend([parties(draft), claim(draft)]);
    set.extend(draft.entry.services.iter().zip(1..).map(|(it, place)| line(draft, it, place)));
    format!(
        "ISA*00*{0:10}*00*{0:10}*ZZ*H{0:14}*ZZ*HARBOR{0:9}*250101*0900*^*00501*000000001*0*P*:~\
         GS*HC*H*HARBOR*{made}*1*X*{guide}~{set}SE*{1}*0001~GE*1*1~IEA*1*000000001~\n",
        "",
        set.matches('~').count() + 1
    )
}

fn parties(draft: &Draft) -> String {
    let (patient, payer) = (draft.patient, PAYER_IDS[draft.entry.bill.insurer]);
    let mut text = String::from("HL*1**20*1~NM1*85*2*HOSPITAL*****XX*1234567893~");
    if draft.has(Flaw::TwoPayees) {
        text += "NM1*87*2*CLINIC*****XX*1245319599~";
    }
    let place = if patient.has_earlier_plan { "S" } else { "P" };
    let (member, children, relation) =
        patient.parent.as_ref().map_or((&patient.id, 0, "18"), |parent| (parent, 1, ""));
    text += &format!("HL*2*1*22*{children}~SBR*{place}*{relation}*G1******CI~");
    text += &format!("NM1*IL*1*LOVELL*ADA****MI*{member}~");
    if draft.has(Flaw::TwoPatients) {
        text += &format!("NM1*IL*1*MOSS*BOB****MI*{STRANGER}~");
    }
    text += &format!("NM1*PR*2*PLAN*****PI*{payer}~");
    if patient.parent.is_some() {
        text += "HL*3*2*23*0~PAT*19~NM1*QC*1*LOVELL*CLEO~DMG*D8*20050301*F~";
    }
    text
}

fn claim(draft: &Draft) -> String {
    let Entry { bill, purpose, services, is_terse, .. } = draft.entry;
    let frequency = match purpose {
        Purpose::Original => bill.part as u8,
        Purpose::Correction => 7,
        Purpose::Void => 8,
    };
    let (first, last) = (d8(bill.period.0), d8(bill.period.1));
    let mut text = format!("CLM*{}*{}***11:", draft.name(), draft.total());
    text += &match draft.account().is_stay() {
        true => format!("A:{frequency}**A*Y*Y~DTP*434*RD8*{first}-{last}~"),
        false => format!("B:{frequency}*Y*A*Y*Y~"),
    };
    if let Some(day) = draft.admission() {
        let status = if bill.period.1 == draft.account().left { "01" } else { "30" };
        text += &format!("DTP*435*DT*{}0800~CL1*1*1*{status}~", d8(day));
    }
    let is_evident =
        *is_terse && bill.is_alone && bill.form == Form::X12 && !draft.account().is_stay();
    if let Some(key) = draft.key.filter(|_| !is_evident) {
        text += &format!("REF*F8*{}~", key.rsplit('/').next().unwrap());
    }
    text += "HI*ABK:M25562~";
    if draft.patient.has_earlier_plan {
        let paid: i64 = services.iter().map(|it| it.dollars - it.left()).sum();
        text += &format!(
            "SBR*P*18*G2******CI~AMT*D*{paid}~OI***Y***Y~\
             NM1*IL*1*LOVELL*ADA****MI*Z1~NM1*PR*2*FIRST*****PI*99999~"
        );
    }
    text
}

fn line(draft: &Draft, service: &Service, place: usize) -> String {
    let Service { code, units, dollars, .. } = service;
    let mut text = match draft.account().is_stay() {
        _ if service.is_room() => format!("LX*{place}~SV2*{code}**{dollars}*DA*{units}~"),
        true => format!("LX*{place}~SV2*0510*HC:{code}*{dollars}*UN*{units}~"),
        false => format!("LX*{place}~SV1*HC:{code}*{dollars}*UN*{units}***1~"),
    };
    text.extend(draft.date_of(service).map(|day| format!("DTP*472*D8*{}~", d8(day))));
    if draft.patient.has_earlier_plan {
        let what = if service.is_room() { format!("*{code}") } else { format!("HC:{code}*") };
        let (paid, left) = (dollars - service.left(), service.left());
        text += &format!("SVD*99999*{paid}*{what}*{units}~CAS*PR*2*{left}~DTP*573*D8*20241201~");
    }
    text
}
