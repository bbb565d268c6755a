CREATE TABLE parcels (
    parcel_id uuid NOT NULL, tracking text NOT NULL, source_id bigint NOT NULL, account text, booked_at timestamp NOT NULL,
    promised_on date, delivered_at timestamp, status text, service text, channel text,
    origin text, destination text, sender_name text, sender_street text, sender_city text,
    sender_postcode text, sender_country text, recipient_key text, recipient_name text, recipient_street text,
    recipient_city text, recipient_postcode text, recipient_country text, recipient_email text, reference text,
    contents text, packaging text, grams integer, length_mm integer, width_mm integer,
    height_mm integer, declared_value numeric(12, 2), price numeric(12, 2), surcharge numeric(12, 2), currency text,
    is_insured boolean, needs_signature boolean, voucher text, note text, synced_at timestamp NOT NULL
) DISTRIBUTED BY (parcel_id);

CREATE TABLE parcel_feed (
    parcel_id uuid NOT NULL, tracking text NOT NULL, source_id bigint NOT NULL, account text, booked_at timestamp NOT NULL,
    promised_on date, delivered_at timestamp, status text, service text, channel text,
    origin text, destination text, sender_name text, sender_street text, sender_city text,
    sender_postcode text, sender_country text, recipient_key text, recipient_name text, recipient_street text,
    recipient_city text, recipient_postcode text, recipient_country text, recipient_email text, reference text,
    contents text, packaging text, grams integer, length_mm integer, width_mm integer,
    height_mm integer, declared_value numeric(12, 2), price numeric(12, 2), surcharge numeric(12, 2), currency text,
    is_insured boolean, needs_signature boolean, voucher text, note text, synced_at timestamp NOT NULL,
    change_id bigint NOT NULL, operation text NOT NULL
) DISTRIBUTED BY (change_id);

CREATE TABLE scans (
    scan_id bigint NOT NULL, tracking text NOT NULL, scanned_at timestamp NOT NULL, kind text, depot text, device uuid,
    courier text, remark text
) DISTRIBUTED BY (scan_id);

CREATE TABLE charges (
    charge_id uuid NOT NULL, invoice text, parcel_id uuid NOT NULL, kind text, amount numeric(12, 2), charged_on date, paid_on date
) DISTRIBUTED BY (charge_id);

CREATE TABLE claims (
    claim_id text NOT NULL, tracking text NOT NULL, opened_on date, reason text, claimed numeric(12, 2), paid numeric(12, 2),
    story text
) DISTRIBUTED BY (claim_id);

CREATE TABLE account_history (
    version_key text NOT NULL, account text NOT NULL, valid_from timestamp NOT NULL, valid_to timestamp, name text, tier text,
    industry text, manager text, discount numeric(4, 2)
) DISTRIBUTED BY (version_key);

CREATE TABLE depots (depot text NOT NULL, name text, region text, country text, is_hub boolean) DISTRIBUTED BY (depot);
