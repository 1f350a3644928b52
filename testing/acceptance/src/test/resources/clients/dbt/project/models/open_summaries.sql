SELECT id, summary FROM {{ ref('summaries') }} WHERE status = 'open'
