SELECT DISTINCT ON (id) * FROM {{ ref('ticket_events') }} WHERE day <= '{{ var("today") }}' ORDER BY id, day DESC
