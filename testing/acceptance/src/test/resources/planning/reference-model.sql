-- The fake model's answers, for PostgreSQL. Each call is reported as a notice.
SET client_min_messages = warning;

CREATE FUNCTION ask(question text, input text) RETURNS text STRICT STABLE LANGUAGE plpgsql AS $$
BEGIN
  IF trim(input) = '' THEN RETURN NULL; END IF;
  RAISE NOTICE '%: %', question, input;
  RETURN encode(sha256(convert_to(input, 'UTF8')), 'hex');
END $$;

CREATE FUNCTION draw(question text, input text) RETURNS bigint STRICT STABLE LANGUAGE sql
  RETURN ('x' || left(ask(question, input), 8))::bit(32)::bigint;

-- The high cost makes PostgreSQL test cheap conditions first.
CREATE FUNCTION ai_summarize(input text) RETURNS text STRICT STABLE COST 10000 LANGUAGE plpgsql AS $$
BEGIN RETURN 'A' || left(ask('summarize', input), 16); END $$;

CREATE FUNCTION ai_classify(input text, labels text[]) RETURNS text STRICT STABLE COST 10000 LANGUAGE plpgsql AS $$
BEGIN RETURN labels[1 + draw('classify', input) % cardinality(labels)]; END $$;

CREATE FUNCTION ai_filter(input text, question text) RETURNS boolean STRICT STABLE COST 10000 LANGUAGE plpgsql AS $$
BEGIN RETURN draw(question, input) % 100 < 50; END $$;
